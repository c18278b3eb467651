"""A table's keys compile only if their type is known to be plain bytes."""

import subprocess

import pytest

from .guide import CHECKOUT

MANY = "one key count as many"
CALLS = ["pagepool_writer_add(writer, %s, NULL, 1, 1)", "pagepool_writer_insert(writer, %s, NULL, 1, 1)",
         "pagepool_table_look_up(table, %s, 1, NULL, NULL)",
         "pagepool_table_look_up_stored(table, %s, 1, NULL, NULL)"]
C_CALLER = """
#include <pagepool/hash_table.h>
struct Padded { uint32_t a; uint8_t b; } padded[1][2];
struct Whole { uint32_t a; uint8_t b[2][2]; } whole[1][2];
struct View { const char* text; size_t size; } views[1];
struct Nested { struct Whole inner; uint8_t c, d, e, f, g; uint8_t h[3]; } nested[1];
union Either { uint64_t wide; uint8_t narrow; } either[1];
enum Base { kA } bases[2];
const char* addresses[1];
uint64_t numbers[1][2][3];
double real[1];
long double wide[1];
void call(pagepool_table* table, pagepool_writer* writer) { (void)table, (void)writer; %s; }
"""
SOUND = ["numbers[0][0]", "&numbers", "bases", "real", '"text"', "(void*)padded", "NULL", "0",
         "PAGEPOOL_STRUCT_KEYS(whole[0], a, b)",
         "PAGEPOOL_STRUCT_KEYS(nested, inner.a, inner.b, c, d, e, f, g, h)"]
UNSOUND = ["padded[0]", "padded", "&padded", "(struct Padded(*)[1][1][1][1][1])padded", "views", "either",
           "addresses", "&addresses", "wide", "PAGEPOOL_STRUCT_KEYS(padded[0], a, b)",
           "PAGEPOOL_STRUCT_KEYS(views, text, size)"]
CPP_CALLER = """
#include <array>
#include <pagepool/hash_table.hpp>
struct Padded { uint32_t a; uint8_t b; };
struct Named { uint64_t sample; std::string_view name; };
class Kmer { public: constexpr explicit Kmer(const char* text) : bits_(*text) {} protected: uint64_t bits_; };
#ifndef __clang__
template <> struct pagepool::HoldsNoAddress<Kmer> : std::true_type {};
#endif
class Codon { public: constexpr explicit Codon(char base) : bases_{base} {} protected: char bases_[3]; };
struct Whole { uint32_t a; std::array<char, 4> b; Kmer c[2]; };
struct Listed { uint32_t a[2]; const char* names[2]; };
struct Bigram { constexpr explicit Bigram(std::string_view a) : words{a, a} {} std::string_view words[2]; };
class Hidden { protected: std::array<const char*, 1> names_; };
struct Outer { uint64_t sample; Hidden inner[1]; };
template <typename Key> void add(pagepool::HashTable::Writer& writer, std::span<Key> keys = {}) {
  writer.add(keys, 1);
}
void call(pagepool::HashTable::Writer& writer) { %s; }
"""


def complaints(compiler: str, standard: str, source: str) -> str:
    language = standard.rstrip("0123456789")
    done = subprocess.run([compiler, f"-std={standard}", "-fsyntax-only", "-pedantic", "-Wall", "-Wextra",
                           "-Werror", f"-I{CHECKOUT}/include", "-x", language, "-"],
                          input=source, text=True, capture_output=True, check=False)
    return done.stderr if done.returncode else ""


def first_error(printed: str) -> str:
    return next(line for line in printed.splitlines() if "error:" in line)


@pytest.mark.parametrize("compiler", ["gcc", "clang-22"])
@pytest.mark.parametrize("standard", ["c99", "c++11"])
def test_the_c_calls_take_only_plain_keys(compiler: str, standard: str) -> None:
    def check(*calls: str) -> str:
        return complaints(compiler, standard, C_CALLER % "; ".join(calls))

    assert check(*(call % keys for call in CALLS for keys in SOUND)) == ""
    for call in [call % "padded" for call in CALLS] + [CALLS[0] % keys for keys in UNSOUND]:
        assert MANY in first_error(check(call)), call


@pytest.mark.parametrize("compiler", ["gcc", "clang-22"])
def test_a_compound_literal_does_not_escape_the_check(compiler: str) -> None:
    def check(keys: str, amounts: str = "NULL") -> str:
        return complaints(compiler, "c99", C_CALLER % f"pagepool_writer_add(writer, {keys}, {amounts}, 2, 1)")

    assert check("((uint64_t[]){7, 8})", "(uint64_t[]){1, 1}") == ""
    assert MANY in first_error(check("padded[0]", "(uint64_t[]){1, 1}"))
    assert MANY in first_error(check("((struct Padded[]){{7, 1}, {7, 1}})"))
    assert "put it in parentheses" in first_error(check("(struct Padded[]){{7, 1}, {7, 1}}"))


@pytest.mark.parametrize("compiler", ["gcc", "clang-22"])
def test_cpp_sees_into_the_structs_that_it_gives_the_c_calls(compiler: str) -> None:
    calls = ["::" + call % keys for call in CALLS for keys in ("whole[0]", "&whole", "nested", "nullptr")]
    source = C_CALLER % "; ".join(calls) + "auto address = &pagepool_writer_add;"
    assert complaints(compiler, "c++11", source) == ""


@pytest.mark.parametrize("compiler", ["gcc", "clang-22"])
def test_the_cpp_calls_take_only_plain_keys(compiler: str) -> None:
    def check(*types: str) -> str:
        return complaints(compiler, "c++20", CPP_CALLER % "; ".join(f"add<{key}>(writer)" for key in types))

    sound = ["uint64_t", "const std::byte", "std::array<char, 16>", "char[16]", "Whole", "Kmer", "Codon"]
    assert check(*sound) == ""
    unsound = ["Padded", "double", "const char*", "std::string_view", "std::span<char>", "Named",
               "Listed", "std::array<std::string_view, 2>", "Bigram", "Hidden", "Outer"]
    refusals = [line for line in check(*unsound).splitlines() if "error:" in line]
    assert len(refusals) == len(unsound) and all(MANY in line for line in refusals)
