/* A library with a function that nobody calls, and that needs a symbol that nobody has. */
void absent(void);
void unused(void) { absent(); }
