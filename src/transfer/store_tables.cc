#include "transfer/store_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

/// 35 years; keeps time points far from overflow.
constexpr std::int64_t kMaxUptimeMs = std::int64_t{1} << 40;
/// A salvage enters the table at both ends of 2^12 ranges of ids, which are uniformly distributed.
constexpr int kSalvageRangeBits = 12;

/// A table also has the column `checksum`, which covers the others.
template <typename Row>
struct Table;

template <>
struct Table<StoredTransferRecord> {
  static constexpr std::string_view kName = "transfers";
  static constexpr std::string_view kKey = "id";

  static void visit_columns(auto& row, auto visit) {
    auto& record = row.record;
    visit("id", record.id);
    visit("save_uptime_ms", row.save_uptime);
    visit("direction", record.direction);
    visit("kind", record.kind);
    visit("phase", record.phase);
    visit("failure", record.failure);
    visit("is_size_final", record.is_size_final);
    visit("size", record.size);
    visit("source_stamp", record.source_stamp);
    visit("acknowledged_size", record.acknowledged.size);
    visit("hash", record.acknowledged.hash);
    visit("peer", record.peer);
    visit("name", record.name);
    visit("path", record.path);
    visit("stored_name", record.stored_name);
    visit("rename_mount_id", record.rename_mount_id);
    visit("submission_index", record.submission_index);
    visit("is_inspected", record.is_inspected);
    visit("is_offered", record.is_offered);
    visit("is_resubmitted", record.is_resubmitted);
    visit("may_be_delivered", record.may_be_delivered);
    visit("is_self_confirming", record.is_self_confirming);
    visit("is_legacy", record.is_legacy);
  }
};

template <>
struct Table<StoredFailure> {
  static constexpr std::string_view kName = "failures";
  static constexpr std::string_view kKey = "id, sequence";

  static void visit_columns(auto& row, auto visit) {
    visit("id", row.event.transfer);
    visit("sequence", row.sequence);
    visit("direction", row.event.direction);
    visit("reason", row.event.reason);
    visit("message", row.event.message);
    visit("peer", row.event.peer);
    visit("name", row.event.name);
  }
};

template <>
struct Table<DirectoryIdentity> {
  static constexpr std::string_view kName = "receive_directories";
  static constexpr std::string_view kKey = "path";

  static void visit_columns(auto& row, auto visit) {
    visit("path", row.path);
    visit("id", row.id);
    visit("mount_depth", row.mount_depth);
  }
};

template <>
struct Table<StoredUptime> {
  static constexpr std::string_view kName = "uptime";
  static constexpr std::string_view kKey = "id";

  static void visit_columns(auto& row, auto visit) {
    std::uint64_t id = 0;
    visit("id", id);
    visit("uptime_ms", row.uptime);
  }
};

template <>
struct Table<StoredCommit> {
  static constexpr std::string_view kName = "latest_commit";
  static constexpr std::string_view kKey = "id";

  static void visit_columns(auto& row, auto visit) {
    std::uint64_t id = 0;
    visit("id", id);
    visit("number", row.number);
  }
};

/// Calls `function` with each vector of `rows`, until it fails.
Result<void> visit_tables(auto& rows, auto function) {
  return function(rows.records)
      .and_then([&] { return function(rows.failures); })
      .and_then([&] { return function(rows.directories); })
      .and_then([&] { return function(rows.uptimes); })
      .and_then([&] { return function(rows.commits); });
}

template <typename Field>
SqlValue to_value(const Field& field) {
  if constexpr (std::is_same_v<Field, Duration>) {
    return field / std::chrono::milliseconds(1);
  } else if constexpr (std::is_class_v<Field>) {
    return std::string(field.begin(), field.end());
  } else {
    return static_cast<std::int64_t>(field);
  }
}

template <typename Field>
constexpr auto kMaxValue = std::numeric_limits<std::uint64_t>::max();
template <>
constexpr auto kMaxValue<TransferDirection> = TransferDirection::kIncoming;
template <>
constexpr auto kMaxValue<TransferKind> = TransferKind::kStream;
template <>
constexpr auto kMaxValue<RecordPhase> = RecordPhase::kReserved;
template <>
constexpr auto kMaxValue<TransferFailure> = kLastTransferFailure;

/// Returns false if `value` has another type than `field`, or is out of its range.
template <typename Field>
bool assign_value(SqlValue& value, Field& field) {
  if (value.index() != to_value(field).index()) return false;
  if constexpr (std::is_same_v<Field, Duration>) {
    field = std::chrono::milliseconds(std::clamp(std::get<0>(value), {}, kMaxUptimeMs));
  } else if constexpr (std::is_same_v<Field, std::string>) {
    field = std::move(std::get<1>(value));
  } else if constexpr (std::is_same_v<Field, ContentHash>) {
    if (std::get<1>(value).size() != field.size()) return false;
    std::ranges::copy(std::get<1>(value), field.begin());
  } else {
    const auto number = static_cast<std::uint64_t>(std::get<0>(value));
    if (number > static_cast<std::uint64_t>(kMaxValue<Field>)) return false;
    field = static_cast<Field>(number);
  }
  return true;
}

SqlValue compute_checksum(std::span<const SqlValue> values) {
  std::string text;
  for (const SqlValue& value : values) {
    const auto* blob = std::get_if<std::string>(&value);
    text += fmt::format_int(blob != nullptr ? std::ssize(*blob) : std::get<0>(value)).c_str();
    text += ':';
    if (blob != nullptr) text += *blob;
  }
  const ContentHash hash = compute_content_hash(as_byte_view(text));
  return static_cast<std::int64_t>(ByteReader(hash).read<std::uint64_t>());
}

/// The last value is the checksum.
template <typename Row>
std::vector<SqlValue> encode_row(const Row& row) {
  std::vector<SqlValue> values;
  Table<Row>::visit_columns(row, [&](std::string_view /*name*/, const auto& field) {
    values.push_back(to_value(field));
  });
  values.push_back(compute_checksum(values));
  return values;
}

/// Returns the result of `format_column(name, value)` for each column, separated by commas.
template <typename Row>
std::string join_columns(auto format_column) {
  std::string text;
  const Row row{};
  Table<Row>::visit_columns(row, [&](std::string_view name, const auto& field) {
    text += format_column(name, to_value(field)) + ", ";
  });
  return text + format_column("checksum", SqlValue());
}

template <typename Row>
Result<void> write_rows(SqliteConnection& connection, const std::vector<Row>& rows) {
  // Never destroyed, because an Endpoint may still run or close during `exit`.
  static const std::string& sql =
      *new std::string(fmt::format("REPLACE INTO {} VALUES ({})", Table<Row>::kName,
                                   join_columns<Row>([](auto&&...) { return std::string("?"); })));
  for (const Row& row : rows) {
    if (auto written = connection.execute(sql, encode_row(row)); !written) return written;
  }
  return {};
}

/// Appends the intact rows of the query to `rows`. Fails with kCorruptData if any other follows.
template <typename Row>
Result<void> select_rows(SqliteConnection& connection, std::string_view clauses,
                         std::span<const SqlValue> parameters, std::vector<Row>& rows) {
  // Never destroyed, as in `write_rows`.
  static const std::string& columns = *new std::string(
      join_columns<Row>([](std::string_view name, auto&&) { return std::string(name); }));
  std::size_t damaged_count = 0;
  const auto add_row = [&](std::vector<SqlValue> values) {
    bool is_intact = values.back() == compute_checksum(std::span(values).first(values.size() - 1));
    Row row;
    auto value = values.begin();
    Table<Row>::visit_columns(row, [&](std::string_view /*name*/, auto& field) {
      is_intact &= assign_value(*value++, field);
    });
    if (is_intact) {
      rows.push_back(std::move(row));
    } else {
      ++damaged_count;
    }
  };
  const std::string sql = fmt::format("SELECT {} FROM {} {}", columns, Table<Row>::kName, clauses);
  return connection.execute(sql, parameters, add_row).and_then([&]() -> Result<void> {
    if (damaged_count == 0) return {};
    return make_error(ErrorCode::kCorruptData,
                      fmt::format("{} rows of the table {} differ from their checksums",
                                  damaged_count, Table<Row>::kName));
  });
}

/// May append a row several times.
template <typename Row>
Result<void> salvage_table(SqliteConnection& connection, std::vector<Row>& rows) {
  Result<void> result = select_rows(connection, "", {}, rows);
  if (result) return result;
  // Without its schema, no range of the table is readable.
  if (has_error(select_rows(connection, "LIMIT 0", {}, rows), ErrorCode::kCorruptData)) return {};
  constexpr std::uint64_t kRangeSize = std::uint64_t{1} << (64 - kSalvageRangeBits);
  for (std::uint64_t index = 0; index < (1U << kSalvageRangeBits); ++index) {
    const std::array range{to_value(index * kRangeSize), to_value((index + 1) * kRangeSize - 1)};
    for (const char* clauses :
         {"WHERE id BETWEEN ? AND ? ORDER BY id", "WHERE id BETWEEN ? AND ? ORDER BY id DESC"}) {
      if (!result && result.error().code != ErrorCode::kCorruptData) return result;
      result = select_rows(connection, clauses, range, rows);
      if (result) break;
    }
  }
  return result || result.error().code != ErrorCode::kCorruptData ? result : Result<void>();
}

}  // namespace

Result<void> create_tables(SqliteConnection& connection) {
  const StoreRows tables;
  return visit_tables(tables, [&]<typename Row>(const std::vector<Row>& /*rows*/) {
    const std::string columns = join_columns<Row>([](std::string_view name, const SqlValue& value) {
      return fmt::format("{} {}", name, value.index() == 0 ? "INTEGER" : "BLOB");
    });
    return connection.execute_script(
        fmt::format("CREATE TABLE IF NOT EXISTS {} ({}, PRIMARY KEY ({})){}", Table<Row>::kName,
                    columns, Table<Row>::kKey, Table<Row>::kKey == "id" ? "" : " WITHOUT ROWID"));
  });
}

Result<bool> has_commit_table(SqliteConnection& connection) {
  return connection
      .query_value(fmt::format("SELECT count(*) FROM sqlite_master WHERE name = '{}'",
                               Table<StoredCommit>::kName))
      .map([](const SqlValue& count) { return count != SqlValue(0); });
}

Result<void> apply_change(SqliteConnection& connection, const StoreChange& change) {
  Result<void> result =
      visit_tables(change.rows, [&](const auto& rows) { return write_rows(connection, rows); });
  for (const TransferId id : change.removed_ids) {
    if (!result) return result;
    result = connection.execute("DELETE FROM transfers WHERE id = ?", std::array{to_value(id)});
  }
  for (const auto& [id, sequence] : change.removed_failures) {
    if (!result) return result;
    result = connection.execute("DELETE FROM failures WHERE id = ? AND sequence = ?",
                                std::array{to_value(id), to_value(sequence)});
  }
  return result;
}

Result<StoreRows> read_rows(SqliteConnection& connection) {
  StoreRows tables;
  return connection.query_value("PRAGMA quick_check(1)")
      .and_then([&](const SqlValue& verdict) -> Result<void> {
        if (verdict != SqlValue("ok")) {
          return make_error(ErrorCode::kCorruptData, "SQLite's quick_check fails");
        }
        return visit_tables(tables, [&]<typename Row>(std::vector<Row>& rows) {
          const bool is_absent =
              std::is_same_v<Row, StoredCommit> && has_commit_table(connection) == false;
          return is_absent ? Result<void>() : select_rows(connection, "", {}, rows);
        });
      })
      .map([&] { return std::move(tables); });
}

Result<StoreRows> salvage_rows(SqliteConnection& connection) {
  StoreRows tables;
  // This makes SQLite accept a truncated file, and skip damaged entries of the schema.
  std::ignore = connection.execute_script("PRAGMA writable_schema = ON");
  return visit_tables(tables, [&](auto& rows) { return salvage_table(connection, rows); }).map([&] {
    return std::move(tables);
  });
}

std::uint64_t compute_rows_checksum(const StoreRows& rows) {
  std::uint64_t sum = 0;
  std::ignore = visit_tables(rows, [&](const auto& table) {
    for (const auto& row : table) sum += std::get<std::int64_t>(encode_row(row).back());
    return Result<void>();
  });
  return sum;
}

}  // namespace roamlink
