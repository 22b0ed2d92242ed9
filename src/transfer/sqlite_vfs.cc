#include "transfer/sqlite_vfs.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

constexpr int kSectorSize = 512;
constexpr sqlite3_int64 kLogHeaderSize = 32;
/// The bytes on which SQLite's clients take a shared lock. An exclusive one would need a writable
/// descriptor.
constexpr std::uint64_t kSharedLockOffset = 0x40000002;
constexpr std::uint64_t kSharedLockSize = 510;
/// Leaves room for the suffixes of the database's files.
constexpr int kMaxPathSize = kMaxSourcePathSize + 64;

/// SQLite allocates the memory of this object.
struct OpenFile : sqlite3_file {
  SqliteVfs* vfs = nullptr;
  const char* path = nullptr;  ///< Valid until the file is closed.
  std::unique_ptr<File> file;
  /// Open only from a write to the next sync, so that the file system can be or become read-only.
  std::unique_ptr<File> writable_file;
  bool is_log = false;
  bool has_written_frames = false;  ///< Since the last sync.
};

OpenFile& get_open_file(sqlite3_file* file) { return *static_cast<OpenFile*>(file); }

}  // namespace

struct SqliteVfs::Callbacks {
  static SqliteVfs& get_owner(sqlite3_vfs* vfs) { return *static_cast<SqliteVfs*>(vfs->pAppData); }

  template <typename Value>
  static int to_code(SqliteVfs& vfs, const Result<Value>& result, int error_code) {
    if (result) return SQLITE_OK;
    if (!vfs.error_) vfs.error_ = result.error();
    return error_code;
  }

  static Result<void> open_for_writing(OpenFile& file) {
    if (file.writable_file) return {};
    return file.vfs->file_system_.open_file(file.path, OpenMode::kWrite).map([&](auto opened) {
      file.writable_file = std::move(opened);
    });
  }

  static int close_file(sqlite3_file* handle) {
    OpenFile& file = get_open_file(handle);
    file.file.reset();
    file.writable_file.reset();
    return SQLITE_OK;
  }

  static int read_file(sqlite3_file* handle, void* buffer, int size, sqlite3_int64 offset) {
    OpenFile& file = get_open_file(handle);
    const MutableByteView output(static_cast<std::uint8_t*>(buffer), size);
    const Result<std::size_t> read_size = file.file->read(offset, output);
    file.vfs->has_failed_read_ |= !read_size;
    if (read_size.value_or(output.size()) == output.size()) {
      return to_code(*file.vfs, read_size, SQLITE_IOERR_READ);
    }
    std::ranges::fill(output.subspan(*read_size), 0);
    return SQLITE_IOERR_SHORT_READ;
  }

  static int write_file(sqlite3_file* handle, const void* data, int size, sqlite3_int64 offset) {
    OpenFile& file = get_open_file(handle);
    file.has_written_frames = file.is_log && offset >= kLogHeaderSize;
    file.vfs->has_unsynced_frames_ = false;
    const ByteView bytes(static_cast<const std::uint8_t*>(data), size);
    return to_code(*file.vfs, open_for_writing(file).and_then([&] {
      return file.writable_file->write(offset, bytes);
    }),
                   SQLITE_IOERR_WRITE);
  }

  /// A checkpoint would cut off the space that the database has preallocated.
  static int keep_file_size(sqlite3_file* /*handle*/, sqlite3_int64 /*size*/) { return SQLITE_OK; }

  static int sync_file(sqlite3_file* handle, int /*flags*/) {
    OpenFile& file = get_open_file(handle);
    const Result<void> synced = (file.writable_file ? file.writable_file : file.file)->sync();
    file.writable_file.reset();
    file.vfs->has_unsynced_frames_ = std::exchange(file.has_written_frames, false) && !synced;
    return to_code(*file.vfs, synced, SQLITE_IOERR_FSYNC);
  }

  static int get_file_size(sqlite3_file* handle, sqlite3_int64* size) {
    OpenFile& file = get_open_file(handle);
    const Result<FileInfo> info = file.file->get_info();
    *size = static_cast<sqlite3_int64>(info.value_or(FileInfo()).size);
    return to_code(*file.vfs, info, SQLITE_IOERR_FSTAT);
  }

  static int open_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags,
                       int* output_flags) {
    static constexpr auto kIgnoreLock = [](sqlite3_file*, int) { return SQLITE_OK; };
    static constexpr sqlite3_io_methods kMethods{
        .iVersion = 1,
        .xClose = close_file,
        .xRead = read_file,
        .xWrite = write_file,
        .xTruncate = keep_file_size,
        .xSync = sync_file,
        .xFileSize = get_file_size,
        .xLock = kIgnoreLock,
        .xUnlock = kIgnoreLock,
        .xCheckReservedLock = [](sqlite3_file*, int* is_locked) { return *is_locked = 0; },
        .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
        .xSectorSize = [](sqlite3_file*) { return kSectorSize; },
        .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; }};
    SqliteVfs& owner = get_owner(vfs);
    OpenFile& file = *std::construct_at(static_cast<OpenFile*>(handle));
    if (path == nullptr) return SQLITE_CANTOPEN;  // Temporary data stays in memory.
    auto opened = owner.file_system_.open_file(path, OpenMode::kRead);
    if (!opened && opened.error().code == ErrorCode::kNotFound)
      opened = owner.file_system_.open_file(path, OpenMode::kWrite);
    if (!opened) return to_code(owner, opened, SQLITE_CANTOPEN);
    if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
      const Result<void> locked = (*opened)->lock_shared(kSharedLockOffset, kSharedLockSize);
      if (!locked) return to_code(owner, locked, SQLITE_CANTOPEN);
    }
    file.pMethods = &kMethods;
    file.vfs = &owner;
    file.path = path;
    file.file = std::move(*opened);
    file.is_log = (flags & SQLITE_OPEN_WAL) != 0;
    if (output_flags != nullptr) *output_flags = flags;
    return SQLITE_OK;
  }

  static int remove_file(sqlite3_vfs* vfs, const char* path, int /*syncs_directory*/) {
    SqliteVfs& owner = get_owner(vfs);
    return to_code(owner, remove_if_present(owner.file_system_, path), SQLITE_IOERR_DELETE);
  }

  static int check_access(sqlite3_vfs* vfs, const char* path, int /*flags*/, int* exists) {
    SqliteVfs& owner = get_owner(vfs);
    const Result<bool> result = check_existence(owner.file_system_, path);
    *exists = static_cast<int>(result.value_or(false));
    return to_code(owner, result, SQLITE_IOERR_ACCESS);
  }

  static int copy_path(sqlite3_vfs* /*vfs*/, const char* path, int size, char* output) {
    const std::size_t path_size = std::strlen(path) + 1;
    if (std::cmp_greater(path_size, size)) return SQLITE_CANTOPEN;
    std::memcpy(output, path, path_size);
    return SQLITE_OK;
  }
};

SqliteVfs::SqliteVfs(FileSystem& file_system)
    : file_system_(file_system), name_(fmt::format("roamlink-{}", fmt::ptr(this))) {
  // The default VFS supplies the clock and the random numbers, on which no result depends.
  if (const sqlite3_vfs* const default_vfs = sqlite3_vfs_find(nullptr)) vfs_ = *default_vfs;
  vfs_.iVersion = 1;
  vfs_.szOsFile = sizeof(OpenFile);
  vfs_.mxPathname = kMaxPathSize;
  vfs_.zName = name_.c_str();
  vfs_.pAppData = this;
  vfs_.xOpen = Callbacks::open_file;
  vfs_.xDelete = Callbacks::remove_file;
  vfs_.xAccess = Callbacks::check_access;
  vfs_.xFullPathname = Callbacks::copy_path;
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
}

SqliteVfs::~SqliteVfs() { sqlite3_vfs_unregister(&vfs_); }

}  // namespace roamlink
