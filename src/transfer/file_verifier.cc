#include "transfer/file_verifier.h"

namespace roamlink {

Result<FileVerifier::Verdict> FileVerifier::verify_next_part() {
  const auto convert_error = [](const Error& error) -> Result<Verdict> {
    const bool is_lost =
        error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruptData;
    if (is_lost) return Verdict::kDiffers;
    return tl::unexpected(error);
  };
  if (!file_) {
    const Result<FileInfo> info = directory_->get_info(name_);
    if (!info) return convert_error(info.error());
    if (info->type != FileType::kRegular || info->size != digest_.size) return Verdict::kDiffers;
    auto file = directory_->open_file(name_, OpenMode::kRead);
    if (!file) return convert_error(file.error());
    initial_info_ = *info;
    file_ = std::move(*file);
    file_->drop_cache();
  }
  const Result<bool> is_done = hash_next_part(*file_, digest_.size, hasher_);
  if (!is_done) return convert_error(is_done.error());
  if (!*is_done) return Verdict::kUnfinished;
  return hasher_.get_digest() == digest_ ? Verdict::kMatches : Verdict::kDiffers;
}

bool FileVerifier::is_unchanged() const {
  const Result<FileInfo> info = directory_->get_info(name_);
  return info && *info == initial_info_;
}

Result<void> FileVerifier::rename_file(const std::string& name) {
  return directory_->rename_file(name_, *directory_, name)
      .and_then([&] { return directory_->get_info(name_ = name); })
      .map([&](const FileInfo& info) { initial_info_ = info; });
}

}  // namespace roamlink
