/* Gives this user a quota of 32 MiB on a device. */
#include <sys/quota.h>
#include <unistd.h>

int main(int count, char **words) {
    struct dqblk quota = {.dqb_bhardlimit = 32 << 10, .dqb_valid = QIF_BLIMITS};
    return quotactl(QCMD(Q_SETQUOTA, USRQUOTA), words[1], getuid(), (char *)&quota) != 0;
}
