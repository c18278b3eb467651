"""Fails if a field, an enumerator or an alternative that is sent or stored has moved, changed or gone.

A field's number is its place in its struct, which the compiler cannot guard. So pinned_fields.txt holds one
fact a line, as read from the sources, and each must stay true. docs/internals/formats.md has the rules.
"""

import argparse
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PINNED = Path(__file__).with_suffix(".txt")
# Where two files define one name, the earlier counts.
SOURCES = ["src/protocol/*.h", "include/pagepool/*.hpp", "src/directory/table/*.h",
           "src/directory/log/*.h", "src/runtime/links/handshake.*", "src/base/range_map.h"]
STORED = ["Head", "LogEntry", "ParkedIndex"]
# Arrays of these are the payloads of messages.
PAYLOADS = ["Sharer"]
BUILT_IN = re.compile(r"u?int\d+_t|bool|double|string|vector|btree_set|InlinedVector|Duration|Instant|"
                      r"codec|absl|Unused")
ZERO = ("", "0", "false")


def read_sources() -> str:
    text = "\n".join(file.read_text() for pattern in SOURCES for file in sorted(ROOT.glob(pattern)))
    return re.sub(r"//.*|\[\[\w+\]\] |std::", "", text)


def statements(text: str) -> Iterator[str]:
    """Those of the struct whose opening brace comes just before `text`."""
    depth = start = 0
    for mark in re.finditer(r"[{};]", text):
        depth += {"{": 1, "}": -1, ";": 0}[mark[0]]
        if depth < 0:
            return
        statement = " ".join(text[start:mark.end()].split())
        is_function = re.match(r"[^={]*(\(|operator)", statement)
        if depth == 0 and (mark[0] == ";" or is_function):
            start = mark.end()
            if not is_function:
                yield statement.rstrip(";")


class Schema:
    """The facts about every message and stored value, and about all that they contain."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.facts: dict[str, None] = {}
        self.seen: set[tuple[str, bool]] = set()
        for name in re.findall(r"struct (\w+) \{\s*static constexpr MessageType kType", text) + STORED:
            self.describe(name, inside_fixed=False)
        for name in PAYLOADS:
            self.describe(name, inside_fixed=True)

    def add(self, *words: object) -> None:
        self.facts[" ".join(map(str, words)).strip()] = None

    def describe(self, expression: str, inside_fixed: bool) -> None:
        for name in re.findall(r"[A-Za-z]\w*", expression):
            if BUILT_IN.fullmatch(name) or (name, inside_fixed) in self.seen:
                continue
            self.seen.add((name, inside_fixed))
            if found := re.search(rf"struct {name} \{{", self.text):
                self.describe_struct(name, list(statements(self.text[found.end():])), inside_fixed)
            elif found := re.search(rf"enum class {name} : (\w+) \{{([^}}]*)", self.text):
                self.describe_enum(name, found[1], found[2])
            elif found := re.search(rf"using {name} =\s*variant<([^;]*)>;", self.text):
                for number, alternative in enumerate(found[1].split(","), 1):
                    self.add(name, number, alternative.strip())
                self.describe(found[1], inside_fixed)
            elif found := re.search(rf"using {name} = ([^;]*);", self.text):
                self.add(name, "is", found[1])
                self.describe(found[1], inside_fixed)
            else:
                sys.exit(f"{name} is sent or stored, and defined in none of {', '.join(SOURCES)}")

    def describe_struct(self, name: str, members: list[str], inside_fixed: bool) -> None:
        fixed = "static constexpr bool kFixed = true" in members
        for number in re.findall(r"kType\{(\d+)\}", " ".join(members)):
            self.add(name, "is message", number, "fixed" if fixed else "numbered")
        types = []
        for member in members:
            if re.match("(static|using|friend|struct|enum) ", member):
                continue
            field = re.fullmatch(r"([\w:<>]+) (\w+(?:, \w+)*)(?: = (.*)|\{(.*)\})?", member)
            if not field:
                sys.exit(f"cannot read the field '{member}' of {name}")
            default = field[3] or field[4] or ""
            for field_name in field[2].split(", "):
                types.append(field[1])
                self.add(name, len(types), field_name, field[1], "" if default in ZERO else f"= {default}")
        if inside_fixed:
            self.add(name, "is inside a fixed message, so it ends after field", len(types))
        self.describe(" ".join(types), fixed or inside_fixed)

    def describe_enum(self, name: str, base: str, enumerators: str) -> None:
        self.add(name, "is", base)
        value = -1
        for enumerator, given in re.findall(r"(\w+)(?: = (\d+))?", enumerators):
            value = int(given) if given else value + 1
            self.add(name, value, enumerator)


def faults(pinned: list[str], facts: list[str]) -> list[str]:
    numbers = Counter(re.findall(r"is message (\d+)", "\n".join({*pinned, *facts})))
    return ([f"no longer true: {fact}" for fact in pinned if fact not in facts] +
            [f"two messages have type {number}" for number, count in numbers.items() if count > 1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pin", action="store_true", help="add what is new to the file")
    parser.add_argument("--complete", action="store_true", help="also fail if anything is not pinned")
    arguments = parser.parse_args()
    pinned = PINNED.read_text().splitlines()
    facts = list(Schema(read_sources()).facts)
    found = faults(pinned, facts)
    if found:
        found.append(f"Add only at the end. docs/internals/formats.md says when {PINNED.name} may change.")
    elif arguments.pin:
        PINNED.write_text("\n".join(sorted(facts, key=lambda fact: fact.split()[0])) + "\n")
    elif arguments.complete:
        found = [f"not pinned, so run 'make pin-fields': {fact}" for fact in facts if fact not in pinned]
    for fault in found:
        print(fault, file=sys.stderr)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
