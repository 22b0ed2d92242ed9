#include <fmt/format.h>

#include "transfer/file_names.h"
#include "transfer/partial_file.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

/// A disk or another program that damages every copy must not cause endless retransmission.
constexpr unsigned kMaxFailedVerificationCount = 3;

/// A directory that another program has removed has no entries to lose.
Result<void> sync_if_present(Directory* directory) {
  Result<void> synced = directory == nullptr ? Result<void>() : directory->sync();
  return synced || synced.error().code != ErrorCode::kNotFound ? synced : Result<void>();
}

}  // namespace

void PartialFile::start_delivery(TransferRecord record) {
  FileVerifier verifier(staging_directory_, get_partial_name(record.id), record.acknowledged);
  delivery_ = std::make_unique<Delivery>(Delivery{std::move(record), std::move(verifier)});
}

TransferResult<bool> PartialFile::publish(FileSystem& file_system) {
  if (!delivery_) return true;
  TransferResult<bool> is_done = continue_delivery(file_system);
  if (is_done.value_or(true)) close();
  return is_done;
}

TransferResult<void> PartialFile::finish_publishing(FileSystem& file_system) {
  if (record_.phase != RecordPhase::kPublishing) return {};
  TransferResult<bool> is_done = finish_recovery(file_system).map([] { return false; });
  if (is_done && record_.phase == RecordPhase::kTransferring && staging_directory_) {
    start_delivery(record_);
  }
  while (is_done && !*is_done) is_done = publish(file_system);
  close();
  return is_done.map([](bool /*is_done*/) {});
}

TransferResult<bool> PartialFile::continue_delivery(FileSystem& file_system) {
  if (record_.kind == TransferKind::kDirectory) {
    return deliver_directory(file_system).map([] { return true; });
  }
  if (mover_) {
    const Result<bool> is_moved = mover_->move_next_part();
    if (!is_moved.value_or(false)) return is_moved.map_error(to_receiver_error);
    staging_directory_ = std::exchange(mover_, nullptr)->get_target();
    start_delivery(delivery_->record);
  }
  const auto verdict = delivery_->verifier.verify_next_part();
  if (!verdict) return tl::unexpected(to_receiver_error(verdict.error()));
  if (*verdict == FileVerifier::Verdict::kUnfinished) return false;
  const bool has_matched = *verdict == FileVerifier::Verdict::kMatches;
  if (has_matched) {
    const TransferResult<DeliveryStep> step =
        record_.kind == TransferKind::kFile
            ? deliver_file(file_system)
            : deliver_stream(file_system).map_error(to_receiver_error);
    if (step != DeliveryStep::kFileChanged) {
      return step.map([](DeliveryStep value) { return value == DeliveryStep::kDelivered; });
    }
  }
  if (++failed_verification_count_ == kMaxFailedVerificationCount) {
    std::ignore = abandon(file_system, TransferFailure::kHashMismatch, /*keeps_bytes=*/false);
    return true;
  }
  if (has_matched) {
    // The change may have been one of the metadata only.
    start_delivery(delivery_->record);
    return false;
  }
  // The next `open` finds which bytes are lost.
  return save_record(file_system, delivery_->record)
      .map([] { return true; })
      .map_error(to_receiver_error);
}

TransferResult<void> PartialFile::deliver_directory(FileSystem& file_system) {
  std::ignore = staging_directory_->remove_file(get_partial_name(record_.id));
  return open_destination(file_system, record_.path, Subdirectories::kAll)
      .and_then([&](const DirectoryChain& chain) {
        TransferRecord record = delivery_->record;
        record.stored_name = chain.get_relative_path();
        record.phase = RecordPhase::kCompleted;
        return chain.get_staging_directory()
            ->sync()
            .and_then([&] { return save_record(file_system, std::move(record)); })
            .map_error(to_receiver_error);
      });
}

Result<PartialFile::DeliveryStep> PartialFile::deliver_stream(FileSystem& file_system) {
  if (!delivery_->verifier.is_unchanged()) return DeliveryStep::kFileChanged;
  TransferRecord record = delivery_->record;
  record.is_size_final = true;
  record.phase = RecordPhase::kCompleted;
  return save_record(file_system, std::move(record)).map([] { return DeliveryStep::kDelivered; });
}

TransferResult<PartialFile::DeliveryStep> PartialFile::deliver_file(FileSystem& file_system) {
  is_renamed_ = false;
  TransferResult<DeliveryStep> step;
  std::shared_ptr<Directory> target;
  for (unsigned attempt_count = 0; attempt_count < kMaxDirectoryAttemptCount; ++attempt_count) {
    const auto destination = open_destination(file_system, record_.path, Subdirectories::kAll);
    if (!destination) {
      step = tl::unexpected(destination.error());
      break;
    }
    // The receive directory was renamed or replaced, or a file system was mounted.
    if (!is_same_directory(*destination->get_staging_directory(), *staging_directory_)) {
      target = receive_directory_->share_directory(destination->get_staging_directory());
      step = DeliveryStep::kMoveStarted;
      break;
    }
    const Result<DeliveryStep> renamed = rename_into(file_system, *destination);
    step = renamed.map_error(to_receiver_error);
    if (is_renamed_.value_or(true)) return step;
    if (renamed || renamed.error().code != ErrorCode::kNotFound) break;
  }
  // After an error, the next start repeats the delivery without the sender.
  const RecordPhase phase = step ? RecordPhase::kTransferring : RecordPhase::kPublishing;
  const Result<void> withdrawn = withdraw_intent(file_system, phase).and_then([&] {
    return target ? start_move(staging_directory_, target, delivery_->record.size) : Result<void>();
  });
  if (step && !withdrawn) return tl::unexpected(to_receiver_error(withdrawn.error()));
  return step;
}

Result<PartialFile::DeliveryStep> PartialFile::rename_into(FileSystem& file_system,
                                                           const DirectoryChain& destination) {
  Directory& final_directory = destination.get_last_directory();
  FileVerifier& verifier = delivery_->verifier;
  const std::string ready_name = get_ready_name(record_.id);
  const auto rename_file = [&](const std::string& name) -> Result<void> {
    TransferRecord intent = delivery_->record;
    intent.phase = RecordPhase::kPublishing;
    intent.source_stamp = 0;
    intent.rename_mount_id = file_system.get_mount_id(staging_directory_->get_path());
    intent.stored_name = join_path(destination.get_relative_path(), name);
    if (intent != record_) {
      if (auto saved = save_record(file_system, std::move(intent)); !saved) return saved;
    }
    if (!verifier.is_unchanged()) return {};
    if (!destination.is_at_its_path(file_system)) {
      return make_error(ErrorCode::kNotFound,
                        fmt::format("{} was moved or removed", final_directory.get_path()));
    }
    // `staging_directory_` is the same directory, but may be open through a former mount.
    Result<void> renamed =
        destination.get_staging_directory()->rename_file(ready_name, final_directory, name);
    is_renamed_ = renamed.has_value();
    // A rename that reports an I/O error can have taken effect.
    if (!renamed && renamed.error().code == ErrorCode::kIo && !verifier.is_unchanged()) {
      is_renamed_.reset();
    }
    return renamed;
  };
  if (!verifier.is_unchanged()) return DeliveryStep::kFileChanged;
  const Result<void> prepared =
      verifier.get_name() == ready_name
          ? Result<void>()
          : create_intent_marker(*staging_directory_, record_.id).and_then([&] {
              Result<void> renamed = verifier.rename_file(ready_name);
              if (renamed || renamed.error().code != ErrorCode::kAlreadyExists) return renamed;
              // A crash has left that file, and the record that knew it is lost.
              return staging_directory_->remove_file(ready_name).and_then([&] {
                return verifier.rename_file(ready_name);
              });
            });
  return prepared.and_then([&] { return staging_directory_->sync(); })
      .and_then([&] {
        return create_stored_file(final_directory, get_base_name(delivery_->record.name),
                                  rename_file);
      })
      .and_then([&]() -> Result<DeliveryStep> {
        if (is_renamed_ != true) return DeliveryStep::kFileChanged;
        const bool is_subdirectory = destination.get_staging_directory().get() != &final_directory;
        return complete_rename(file_system, record_.path,
                               is_subdirectory ? &final_directory : nullptr)
            .map([] { return DeliveryStep::kDelivered; });
      });
}

Result<void> PartialFile::withdraw_intent(FileSystem& file_system, RecordPhase phase) {
  const Result<void> restored =
      staging_directory_ ? restore_partial_file(*staging_directory_, record_.id) : Result<void>();
  if (record_.phase != RecordPhase::kPublishing) return restored;
  // Also after an error, because a later loss of the ready file must not count as a delivery.
  TransferRecord record = record_;
  record.phase = phase;
  record.stored_name.clear();
  return save_record(file_system, std::move(record)).and_then([&] { return restored; });
}

Result<void> PartialFile::complete_rename(FileSystem& file_system, const std::string& root,
                                          Directory* final_directory) {
  record_.path = root;
  // One directory suffices for an atomic rename, unless the file has already left it.
  Result<void> synced = sync_if_present(final_directory);
  if (synced && (final_directory == nullptr ||
                 !final_directory->get_info(std::string(get_base_name(record_.stored_name))) ||
                 !file_system.has_atomic_rename(final_directory->get_path()))) {
    synced = sync_if_present(staging_directory_.get());
  }
  if (!synced) {
    // A failed sync may have discarded the rename although the mount lasts.
    record_.rename_mount_id = 0;
    std::ignore = save_record(file_system, record_);
    return synced;
  }
  is_rename_durable_ = true;
  return save_phase(file_system, RecordPhase::kCompleted).map([&] {
    // If a crash undoes or prevents this, the next start deletes the marker.
    if (staging_directory_)
      std::ignore = staging_directory_->remove_file(get_intent_marker_name(record_.id));
  });
}

TransferResult<void> PartialFile::start_recovery(FileSystem& file_system,
                                                 const std::string& directory) {
  using State = RenameEvidence::State;
  is_renamed_.reset();
  const auto inspect_root = [&](const std::string& root) {
    return receive_directory_->check_mounts(file_system, root, record_.stored_name).and_then([&] {
      return inspect_rename(file_system, root, record_)
          .map([&](RenameEvidence evidence) {
            return Recovery{root, std::move(evidence)};
          })
          .map_error(to_receiver_error);
    });
  };
  const std::string name(get_base_name(record_.stored_name));
  const auto has_evidence = [&](const TransferResult<Recovery>& recovery) {
    if (!recovery) return false;
    const RenameEvidence& evidence = recovery->evidence;
    return evidence.state != State::kUnknown ||
           (evidence.final_directory && evidence.final_directory->get_info(name));
  };
  TransferResult<Recovery> recovery = inspect_root(record_.path);
  if (!has_evidence(recovery) && directory != record_.path) {
    // The directory may have been renamed, or mounted elsewhere.
    if (auto other = inspect_root(directory); has_evidence(other)) recovery = std::move(other);
  }
  if (!recovery) return tl::unexpected(recovery.error());
  recovery_ = std::make_unique<Recovery>(std::move(*recovery));
  const RenameEvidence& evidence = recovery_->evidence;
  if (evidence.final_directory &&
      (evidence.state == State::kPossiblyLost || evidence.state == State::kUnknown)) {
    recovery_->verifier.emplace(evidence.final_directory, name, record_.acknowledged);
  }
  return {};
}

TransferResult<bool> PartialFile::recover_rename(FileSystem& file_system,
                                                 const std::string& directory) {
  using State = RenameEvidence::State;
  if (is_rename_durable_) {
    return save_phase(file_system, RecordPhase::kCompleted)
        .map([&] {
          std::ignore = remove_bytes(file_system);
          return true;
        })
        .map_error(to_receiver_error);
  }
  if (!recovery_) {
    if (auto started = start_recovery(file_system, directory); !started) {
      return tl::unexpected(started.error());
    }
  }
  RenameEvidence& evidence = recovery_->evidence;
  if (recovery_->verifier) {
    const auto verdict = recovery_->verifier->verify_next_part();
    if (!verdict) return tl::unexpected(to_receiver_error(verdict.error()));
    if (*verdict == FileVerifier::Verdict::kUnfinished) return false;
    if (*verdict == FileVerifier::Verdict::kMatches) evidence.state = State::kRenamed;
  }
  if (evidence.state == State::kUnknown) {
    return tl::unexpected(TransferError{
        .reason = TransferFailure::kReceiverIoError,
        .detail = fmt::format("{} was replaced or emptied, so it does not show whether {} was "
                              "delivered before an interruption",
                              record_.path, record_.stored_name),
        .is_result_unknown = true});
  }
  is_renamed_ = evidence.state == State::kRenamed;
  staging_directory_ = evidence.staging_directory;
  const Result<void> result =
      *is_renamed_ ? complete_rename(file_system, recovery_->root, evidence.final_directory.get())
                   : withdraw_intent(file_system, RecordPhase::kTransferring);
  // The file may have had both names.
  if (result && *is_renamed_ && staging_directory_)
    std::ignore = remove_staging_files(*staging_directory_, record_.id);
  if (evidence.state != State::kNotRenamed) staging_directory_.reset();
  recovery_.reset();
  return result.map([] { return true; }).map_error(to_receiver_error);
}

TransferResult<void> PartialFile::finish_recovery(FileSystem& file_system) {
  TransferResult<bool> is_done = false;
  while (is_done && !*is_done) is_done = recover_rename(file_system, record_.path);
  return is_done.map([](bool /*is_done*/) {});
}

}  // namespace roamlink
