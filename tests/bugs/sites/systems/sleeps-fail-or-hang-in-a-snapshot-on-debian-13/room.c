/* Gets round everything-crashes-on-debian-13: enlarges the loader's one writable size first, so that the library leaves its page alone. */
#define _GNU_SOURCE
#include <link.h>
#include <string.h>

static int enlarge(struct dl_phdr_info *object, size_t size, void *unused) {
    if (!strstr(object->dlpi_name, "ld-linux")) return 0;
    char *code = NULL, *end = NULL, *writable = NULL;
    for (int at = 0; at < object->dlpi_phnum; at++) {
        const ElfW(Phdr) *part = &object->dlpi_phdr[at];
        char *start = (char *)object->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_GNU_RELRO) writable = start + part->p_memsz;
        if (part->p_type == PT_LOAD && part->p_flags & PF_X) code = start, end = start + part->p_memsz;
    }
    for (; (code = memmem(code, end - code, "\x48\x83\xe4\xc0\x48\x2b\x25", 7)); code += 7) {
        unsigned long *room = (void *)(code + 11 + *(int *)(code + 7));
        if ((char *)room >= writable && *room < 3072) *room = 3072;
    }
    return 1;
}

__attribute__((constructor)) static void at_load(void) { dl_iterate_phdr(enlarge, NULL); }
