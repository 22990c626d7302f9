# shellcheck shell=bash
# Sets LIBC to a folder with Debian 13's loader and C library, unless it is set. They come from this
# machine's Debian mirror. Nothing is installed.
fetch_glibc() {
  [[ -n ${LIBC:-} ]] && return
  local apt=$TOP/apt mirror
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | head -1)
  mkdir -p "$apt/lists/partial" "$apt/none"
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" >"$apt/list"
  local own=(-qq -o "Dir::Etc::SourceList=$apt/list" -o "Dir::Etc::SourceParts=$apt/none" -o "Dir::State::Lists=$apt/lists"
    -o "Dir::Cache=$apt" -o Dir::State::status=/dev/null -o Acquire::Languages=none -o APT::Sandbox::User=root)
  (cd "$apt" && apt-get "${own[@]}" update && apt-get "${own[@]}" download libc6 && dpkg -x libc6_*.deb "$OUTSIDE/libc") >"$TOP/apt.log" 2>&1 ||
    broken "no glibc of Debian 13: $(tail -1 "$TOP/apt.log")"
  LIBC=$OUTSIDE/libc/usr/lib/x86_64-linux-gnu
}
