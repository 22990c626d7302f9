#include <dlfcn.h>
#include <stdio.h>

int main(int count, char **words) {
    void *library = dlopen(words[1], RTLD_NOW);
    if (!library) return 1;
    puts(dlsym(library, "is_stock") ? "stock" : "other");
}
