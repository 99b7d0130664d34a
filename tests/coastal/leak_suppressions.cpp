// The lexer of UDUNITS 2.2.28 leaks the names in a unit that has a syntax error.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming): LeakSanitizer's interface.
extern "C" const char* __lsan_default_suppressions() { return "leak:libudunits2"; }
