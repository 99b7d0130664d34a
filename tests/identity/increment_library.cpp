extern "C" [[gnu::visibility("default")]] long get_increment() { return INCREMENT; }
