/* Prints the working directory's names on one line. */
#include <dirent.h>
#include <stdio.h>

int main(void) {
    struct dirent **names;
    int count = scandir(".", &names, NULL, alphasort);
    for (int at = 0; at < count; at++) printf("%s ", names[at]->d_name);
    puts("scanned");
    return 0;
}
