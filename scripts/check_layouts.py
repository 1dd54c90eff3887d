#!/usr/bin/python3
"""Fails if a public, sent or stored type differs from its baseline in tests/layouts.

With --update it writes the baselines. It refuses an incompatible change unless the interface's
version has been raised, or CHANGELOG.md marks the release that introduced it as "(unreleased)".
"""

import argparse
import difflib
import re
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from clang.cindex import AccessSpecifier, CursorKind, Diagnostic, Index, TypeKind

# By the name of a type, enumerator, function or macro: the lines that describe it.
Layouts = dict[str, list[str]]
Cursor = Any
Type = Any


@dataclass(frozen=True)
class Interface:
    # What a developer raises, and the file and the pattern that have it.
    version_name: str
    version_path: str
    version_pattern: str
    # Whether a new type, enumerator or function is compatible.
    accepts_additions: bool
    # Patterns of paths. Every type that these headers declare belongs to the interface.
    headers: tuple[str, ...]
    # So does every type that these files pass to a function of CODEC_FUNCTIONS.
    codec_users: tuple[str, ...] = ()
    # Types that are used in memory or through a generic function, as "PATH:NAME".
    other_types: tuple[str, ...] = ()


LOG_USERS = tuple(f"src/protocol/{name}.cpp" for name in (
    "authenticator", "batch_record", "command", "engine_ledger", "order", "registry",
    "session_table"))
LOG_TYPES = ("src/protocol/registry.h:Registry", "src/protocol/engine_ledger.h:EngineRecord",
             "src/protocol/domain.h:Domain")
INTERFACES = {
    "cpp": Interface("the minor version, which is the soname", "CMakeLists.txt",
                     r"project\(slotlog VERSION (\d+\.\d+)", True, ("include/slotlog/*.h",)),
    "c": Interface("SOVERSION", "src/c_api/CMakeLists.txt", r"SOVERSION (\d+)", True,
                   ("include/slotlog/slotlog.h",)),
    "wire": Interface(
        "kWireVersion", "src/protocol/limits.h", r"kWireVersion = (\d+)", False,
        ("src/protocol/*_messages.h", "src/fetch/*messages.h", "src/protocol/message_bundle.h",
         "src/memnode/node_state.h", "src/link/handshake/handshake_message.h",
         "src/link/net/route.h"),
        LOG_USERS,
        (*LOG_TYPES, "src/link/net/network_link.h:Segment",
         "src/link/net/packet_codec.h:PacketPrefix", "src/link/net/packet_codec.h:PacketHeader",
         "src/link/net/packet_codec.cpp:ClearFields", "src/ring/slot_format.h:Header",
         "src/link/rdma/rdma_channel.cpp:OfferMessage")),
    "format": Interface(
        "kFormatVersion", "src/storage/format/format_version.h", r"kFormatVersion = (\d+)", False,
        (),
        (*LOG_USERS, "src/storage/**/*.cpp", "src/engine_store/*.cpp", "src/memnode/state_*.cpp",
         "src/engine/served_mark.cpp"),
        (*LOG_TYPES, "src/storage/buffer/buffer_format.h:BufferHeader",
         "src/storage/buffer/buffer_format.h:EntryHeader",
         "src/storage/buffer/buffer_format.h:EntryState", "src/protocol/store.h:StoredBlock",
         "src/storage/format/envelope.h:EnvelopeType",
         "src/storage/format/manifest.h:ManifestSection")),
}
C_HEADER = "include/slotlog/slotlog.h"
# The first template argument of each is the encoded type.
CODEC_FUNCTIONS = re.compile(r"\b((write|read|append|decode)_value|visit_list"
                             r"|(write|encode|decode|decode_leading)_envelope)\b")
RECORD_KINDS = (CursorKind.STRUCT_DECL, CursorKind.CLASS_DECL, CursorKind.UNION_DECL)
FUNCTION_KINDS = (CursorKind.FUNCTION_DECL, CursorKind.CXX_METHOD, CursorKind.CONSTRUCTOR)
ANONYMOUS_NAMESPACE = "(anonymous namespace)::"


def format_type(value: Type) -> str:
    return str(value.get_canonical().spelling).replace("slotlog::", "")


def describe_type(value: Type, path: str, layouts: Layouts) -> None:
    """Adds `value` and every type of the project that it contains. `path` is the parsed file."""
    value = value.get_canonical()
    if value.kind == TypeKind.CONSTANTARRAY:
        return describe_type(value.element_type, path, layouts)
    declaration = value.get_declaration()
    if declaration.kind not in (*RECORD_KINDS, CursorKind.ENUM_DECL):
        return
    for index in range(value.get_num_template_arguments()):
        describe_type(value.get_template_argument_type(index), path, layouts)
    name = format_type(declaration.type).replace(ANONYMOUS_NAMESPACE, f"{Path(path).stem}::")
    if name in layouts or not str(declaration.type.spelling).lower().startswith("slotlog"):
        return
    if declaration.kind == CursorKind.ENUM_DECL:
        layouts[name] = [f"enumeration of {format_type(declaration.enum_type)}"]
        for constant in declaration.get_children():
            if constant.kind == CursorKind.ENUM_CONSTANT_DECL:
                layouts[f"{name}::{constant.spelling}"] = [str(constant.enum_value)]
    elif value.get_size() >= 0:
        lines = layouts[name] = [f"size {value.get_size()}, alignment {value.get_align()}"]
        for child in declaration.get_children():
            if child.kind == CursorKind.CXX_BASE_SPECIFIER:
                lines.append(f"base {format_type(child.type)}")
            elif child.kind in (CursorKind.CXX_METHOD, CursorKind.DESTRUCTOR):
                if child.is_virtual_method():
                    lines.append(f"virtual {child.spelling}: {format_type(child.type)}")
        for field in value.get_fields():
            lines.append(f"{field.get_field_offsetof() // 8} {field.spelling}: "
                         f"{format_type(field.type)}")
            describe_type(field.type, path, layouts)


def list_declarations(parent: Cursor, path: str) -> Iterator[Cursor]:
    """The declarations in the file `path`, including those in its namespaces and classes."""
    for cursor in parent.get_children():
        if cursor.location.file is None or cursor.location.file.name != path:
            continue
        yield cursor
        if cursor.kind in (CursorKind.NAMESPACE, CursorKind.UNEXPOSED_DECL, *RECORD_KINDS):
            yield from list_declarations(cursor, path)


def describe_declaration(cursor: Cursor, path: str, layouts: Layouts) -> None:
    if cursor.kind in (*RECORD_KINDS, CursorKind.ENUM_DECL):
        describe_type(cursor.type, path, layouts)
    elif cursor.kind in (CursorKind.TYPE_ALIAS_DECL, CursorKind.TYPEDEF_DECL):
        layouts[f"using {cursor.spelling}"] = [format_type(cursor.type)]
        describe_type(cursor.type, path, layouts)
    elif "/include/slotlog/" not in path:
        return
    elif cursor.kind in FUNCTION_KINDS and cursor.access_specifier != AccessSpecifier.PRIVATE:
        scope = format_type(cursor.semantic_parent.type)
        layouts[f"{scope}::{cursor.spelling} {format_type(cursor.type)}".lstrip(":")] = []
    elif cursor.kind == CursorKind.MACRO_DEFINITION:
        layouts[cursor.spelling] = [token.spelling for token in cursor.get_tokens()][1:]


def describe_file(root: Path, selector: str) -> Layouts:
    """`selector` is "PATH:*" for all declarations, "PATH:NAME", or "PATH:" for encoded types."""
    relative_path, name = selector.split(":")
    path = str(root / relative_path)
    unit = Index.create().parse(
        path, ["-xc++", "-std=c++20", "-w", "-includecstdint", f"-I{root}/src",
               f"-I{root}/include"],
        # The options keep macros, and skip function bodies.
        options=1 | 64 if name else 0)
    for diagnostic in unit.diagnostics:
        if diagnostic.severity >= Diagnostic.Error:
            raise RuntimeError(f"cannot parse {path}: {diagnostic.format()}")
    layouts: Layouts = {}
    for cursor in list_declarations(unit.cursor, path):
        if name in ("*", cursor.spelling):
            describe_declaration(cursor, path, layouts)
        elif not name and cursor.kind in (*FUNCTION_KINDS, CursorKind.FUNCTION_TEMPLATE):
            for call in cursor.walk_preorder():
                if (call.kind == CursorKind.CALL_EXPR and CODEC_FUNCTIONS.fullmatch(call.spelling)
                        and call.referenced and call.referenced.get_num_template_arguments() > 0):
                    describe_type(call.referenced.get_template_argument_type(0), path, layouts)
    if name not in ("", "*") and not layouts:
        raise RuntimeError(f"{path} declares no type {name}; update INTERFACES in {__file__}")
    return layouts


def list_selectors(root: Path, name: str) -> list[str]:
    def list_paths(patterns: tuple[str, ...]) -> list[str]:
        return [str(path.relative_to(root)) for pattern in patterns for path in root.glob(pattern)]

    interface = INTERFACES[name]
    return [*(f"{path}:*" for path in list_paths(interface.headers)
              if (path == C_HEADER) == (name == "c")),
            *(f"{path}:" for path in list_paths(interface.codec_users)
              if CODEC_FUNCTIONS.search((root / path).read_text())),
            *interface.other_types]


def search_file(path: Path, pattern: str) -> str:
    match = re.search(pattern, path.read_text())
    if not match:
        raise RuntimeError(f"{path} does not match {pattern}")
    return match[1]


def format_blocks(layouts: Layouts) -> list[str]:
    return ["\n  ".join([name, *lines]) + "\n" for name, lines in sorted(layouts.items())]


def check_interface(root: Path, name: str, layouts: Layouts, updates_baseline: bool) -> bool:
    interface = INTERFACES[name]
    version = search_file(root / interface.version_path, interface.version_pattern)
    release = search_file(root / "CMakeLists.txt", r"project\(slotlog VERSION ([\d.]+)")
    path = root / "tests/layouts" / f"{name}.txt"
    heading, _, old_text = path.read_text().partition("\n")
    _, old_version, _, _, old_release = heading.split()
    blocks = format_blocks(layouts)
    text = "".join(blocks)
    if (old_version, old_text) == (version, text):
        return True
    is_compatible = interface.accepts_additions and set(blocks).issuperset(
        re.findall(r".+\n(?:  .*\n)*", old_text))
    is_unreleased = f"\n## {old_release} (unreleased)\n" in (root / "CHANGELOG.md").read_text()
    is_permitted = version != old_version or is_compatible or is_unreleased
    if is_permitted and updates_baseline:
        first_release = old_release if version == old_version else release
        path.write_text(f"Version {version} since release {first_release}\n{text}")
        return True
    sys.stderr.writelines(difflib.unified_diff(
        old_text.splitlines(True), text.splitlines(True), str(path), "the source"))
    remedy = "" if is_permitted else (
        f"Release {old_release} has version {version} of it, so raise {interface.version_name} in "
        f"{interface.version_path}. ")
    print(f"The {name} interface has changed. {remedy}Run `make update-layouts`.", file=sys.stderr)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update", action="store_true", help="Write the baselines")
    parser.add_argument("--interface", action="append", choices=INTERFACES, help="Default: all")
    parser.add_argument("--root", type=Path, default=Path(__file__).parents[1],
                        help="The source tree")
    parser.add_argument("-j", "--jobs", type=int)
    arguments = parser.parse_args()
    root = arguments.root.resolve()
    selectors = {name: list_selectors(root, name) for name in arguments.interface or INTERFACES}
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results = {selector: executor.submit(describe_file, root, selector)
                   for selector in set().union(*selectors.values())}
    is_passed = True
    for name, selector_list in selectors.items():
        layouts = {key: lines for selector in selector_list
                   for key, lines in results[selector].result().items()}
        is_passed &= check_interface(root, name, layouts, arguments.update)
    return 0 if is_passed else 1


if __name__ == "__main__":
    sys.exit(main())
