#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <filesystem>
#include <functional>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "sim/scenario/scenario.h"

namespace roamlink::sim {

/// Its message names the file, the line and the key. Never leaves this library.
class ScenarioError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The permitted values of a number, in the unit of its key.
struct Bounds {
  double low = 0;
  double high = 1e7;
};
inline constexpr Bounds kShareBounds{0, 1};

/// Reads the values of one TOML table. An absent key leaves its output unchanged. The suffix of a
/// duration's key ("_s", "_ms" or "_us") is its unit. Every method throws ScenarioError.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string path)
      : table_(&table), path_(std::move(path)) {}

  [[nodiscard]] bool has_key(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] bool has_array(std::string_view key) const { return (*table_)[key].is_array(); }
  void require_key(std::string_view key) const;
  [[noreturn]] void throw_error(std::string_view key, std::string_view problem) const;
  void reject_unknown_keys() const;
  /// Makes `reject_unknown_keys` pass, for a table that a copy of this reader reads later.
  void accept_all_keys();

  template <typename Value>
  void read(std::string_view key, Value& output, Bounds bounds = {}) {
    if (const toml::node* node = find_node(key)) convert({*node, key, bounds}, output);
  }

  /// Reads one of `names` and stores its index.
  template <typename Enum>
  void read_choice(std::string_view key, Enum& output, std::span<const std::string_view> names) {
    if (const toml::node* node = find_node(key)) {
      output = static_cast<Enum>(find_name({*node, key, {}}, names));
    }
  }

  /// Reads an array of `names` and stores their indexes.
  void read_choices(std::string_view key, std::vector<std::size_t>& output,
                    std::span<const std::string_view> names);

  /// Calls `visit` for the table `key` if it exists, and then rejects the keys that were not read.
  void read_table(std::string_view key, const std::function<void(TableReader&)>& visit);
  /// As `read_table`, for each table below `key`, in the order of their names. Skips tables that
  /// have `enabled = false`.
  void read_named_tables(std::string_view key,
                         const std::function<void(const std::string&, TableReader&)>& visit);

 private:
  struct Input {
    const toml::node& node;
    std::string_view key;
    Bounds bounds;
  };

  const toml::node* find_node(std::string_view key);
  [[nodiscard]] std::size_t find_name(const Input& input,
                                      std::span<const std::string_view> names) const;
  [[nodiscard]] const toml::array& get_array(const Input& input) const;
  [[nodiscard]] std::string get_key_path(std::string_view key) const;

  void convert(const Input& input, bool& output) const;
  void convert(const Input& input, double& output) const;
  void convert(const Input& input, std::string& output) const;
  /// A relative path starts at the directory of the file that has the key.
  void convert(const Input& input, std::filesystem::path& output) const;
  void convert(const Input& input, Duration& output) const;

  template <std::integral Integer>
  void convert(const Input& input, Integer& output) const {
    if (!input.node.is_integer()) throw_error(input.key, "expected an integer");
    double value = 0;
    convert(input, value);
    output = static_cast<Integer>(value);
  }

  template <typename Value>
  void convert(const Input& input, std::optional<Value>& output) const {
    convert(input, output.emplace());
  }

  template <typename Value>
  void convert(const Input& input, std::vector<Value>& output) const {
    output.clear();
    for (const toml::node& element : get_array(input)) {
      convert({element, input.key, input.bounds}, output.emplace_back());
    }
  }

  template <typename Value>
  void convert(const Input& input, Range<Value>& output) const {
    if (!input.node.is_array()) {
      convert(input, output.low);
      output.high = output.low;
      return;
    }
    std::vector<Value> ends;
    convert(input, ends);
    if (ends.size() != 2 || ends[0] > ends[1]) {
      throw_error(input.key, "expected a number or [LOW, HIGH] with LOW <= HIGH");
    }
    output = {ends[0], ends[1]};
  }

  const toml::table* table_;
  std::string path_;
  std::set<std::string, std::less<>> known_keys_;
};

/// Returns "FILE:LINE" for a position in a parsed document.
[[nodiscard]] std::string format_location(const toml::source_region& source);

}  // namespace roamlink::sim
