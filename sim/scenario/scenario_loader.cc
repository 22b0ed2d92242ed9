#include "sim/scenario/scenario_loader.h"

#include <fmt/format.h>

#include "sim/scenario/scenario_reader.h"

namespace roamlink::sim {
namespace {

constexpr int kMaxExtendsDepth = 8;
constexpr std::string_view kOverrideSourceName = "--set";

/// Moves the nodes, because a copy loses their source positions.
void merge_table(toml::table& overlay, toml::table& base) {
  for (auto&& entry : overlay) {
    const std::string_view key = entry.first.str();
    toml::table* base_child = base.get_as<toml::table>(key);
    if (base_child != nullptr && entry.second.is_table()) {
      merge_table(*entry.second.as_table(), *base_child);
      continue;
    }
    entry.second.visit([&](auto& node) {
      base.insert_or_assign(key, std::move(node), toml::preserve_source_value_flags);
    });
  }
}

toml::table parse_file(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    throw ScenarioError(fmt::format("{}: no such scenario file", path.string()));
  }
  return toml::parse_file(path.string());
}

toml::table resolve_extends(toml::table document, const std::filesystem::path& path, int depth) {
  TableReader reader(document, "");
  std::optional<std::string> base_name;
  reader.read("extends", base_name);
  if (!base_name) return document;
  if (depth == kMaxExtendsDepth) {
    reader.throw_error("extends", fmt::format("more than {} levels", kMaxExtendsDepth));
  }
  const std::filesystem::path base_path = path.parent_path() / *base_name;
  toml::table base = resolve_extends(parse_file(base_path), base_path, depth + 1);
  document.erase("extends");
  merge_table(document, base);
  return base;
}

toml::table parse_override(const std::string& text) {
  const std::size_t separator = text.find('=');
  if (separator == std::string::npos) {
    throw ScenarioError(fmt::format("--set {}: expected KEY=VALUE", text));
  }
  try {
    return toml::parse(text, kOverrideSourceName);
  } catch (const toml::parse_error&) {
    return toml::parse(
        fmt::format("{}='{}'", text.substr(0, separator), text.substr(separator + 1)),
        kOverrideSourceName);
  }
}

Result<Scenario> build_scenario(const std::function<toml::table()>& parse_document,
                                const std::filesystem::path& path, const LoadOptions& options) {
  try {
    toml::table document = resolve_extends(parse_document(), path, 0);
    for (const std::string& text : options.overrides) {
      toml::table overlay = parse_override(text);
      merge_table(overlay, document);
    }
    Scenario scenario = read_scenario(document, options.scale);
    scenario.name = path.stem().string();
    return scenario;
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("{}: {}", format_location(error.source()), error.description()));
  } catch (const ScenarioError& error) {
    return make_error(ErrorCode::kInvalidArgument, error.what());
  }
}

}  // namespace

Result<Scenario> load_scenario(const std::filesystem::path& path, const LoadOptions& options) {
  return build_scenario([&] { return parse_file(path); }, path, options);
}

Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& path,
                                const LoadOptions& options) {
  return build_scenario([&] { return toml::parse(text, path.string()); }, path, options);
}

}  // namespace roamlink::sim
