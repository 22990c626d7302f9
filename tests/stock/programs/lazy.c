/* Binds a symbol lazily, with every vector register in use, in a process whose loader has measured
 * a processor with fewer: as after a move from a node with only SSE. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#define SSE_SAVE_AREA_BYTES 640

extern unsigned char *_GLOBAL_OFFSET_TABLE_[];

/* The loader's trampoline begins by subtracting a variable from the stack pointer. */
static void pretend(void) {
    unsigned char *code = _GLOBAL_OFFSET_TABLE_[2];
    if (!code) return;
    while (!(code[0] == 0x48 && code[1] == 0x2b && code[2] == 0x25)) code++;
    long *size = (long *)(code + 7 + *(int32_t *)(code + 3));
    mprotect((void *)((uintptr_t)size & -4096), 4096, PROT_READ | PROT_WRITE);
    *size = SSE_SAVE_AREA_BYTES;
}
__attribute__((used, section(".preinit_array"))) static void (*const first)(void) = pretend;

int main(int count, char **words) {
    MPI_Init(&count, &words);
    __asm__ volatile("vpcmpeqd %%ymm15, %%ymm15, %%ymm15" ::: "xmm15");
    printf("bound %ld\n", a64l("/"));
    return MPI_Finalize();
}
