"""A type of one source file must not be able to clash with a type of another."""

import re
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
UNNAMED_NAMESPACE = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.MULTILINE | re.DOTALL)
TYPE_DEFINITION = re.compile(r"^(?:class|struct|union) (\w+)(?: final)? [:{]", re.MULTILINE)


def list_external_types(source):
    return TYPE_DEFINITION.findall(UNNAMED_NAMESPACE.sub("", source))


def test_finds_only_types_outside_unnamed_namespaces():
    source = "namespace {\nclass A {};\n}  // namespace\nclass B::C {};\nstruct D final : B {};"
    assert list_external_types(source) == ["D"]


def test_source_files_define_no_external_type_that_no_header_declares():
    def read_files(pattern):
        directories = [SOURCE_DIRECTORY / name for name in ("include", "src", "apps", "sim")]
        return {path: path.read_text() for each in directories for path in each.rglob(pattern)}

    headers = "".join(read_files("*.h").values())
    declared_names = set(
        re.findall(r"^(?:class|struct|typedef struct) (\w+)(?: \w+)?;", headers, re.MULTILINE)
    )
    assert [
        (path.name, name)
        for path, source in read_files("*.cc").items()
        for name in list_external_types(source)
        if name not in declared_names
    ] == []
