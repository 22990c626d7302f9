/* Built statically, so that no preloaded library sees it start a program without the loader's
 * variables. Its first argument names one to keep. */
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    if (strcmp(words[1], "LD_LIBRARY_PATH")) unsetenv("LD_LIBRARY_PATH");
    if (strcmp(words[1], "LD_PRELOAD")) unsetenv("LD_PRELOAD");
    return execvp(words[2], words + 2);
}
