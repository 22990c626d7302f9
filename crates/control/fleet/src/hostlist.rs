//! Lists of node names as Slurm writes them: `east-[0-99],big-[01-04,07]`.

use std::collections::BTreeSet;

/// The most nodes that a domain can have.
const NAMES_MAX: usize = 1 << 16;
const NAME_BYTES_MAX: usize = 63;

/// The names in order, each once. None can be taken for an option or a path by a command that gets it.
pub fn expand(text: &str) -> Result<Vec<String>, String> {
    let mut names = Vec::new();
    let mut is_in_brackets = false;
    let items = text.split(|letter: char| {
        is_in_brackets = letter == '[' || is_in_brackets && letter != ']';
        !is_in_brackets && (letter == ',' || letter.is_whitespace())
    });
    for item in items.filter(|item| !item.is_empty()) {
        let Some((prefix, rest)) = item.split_once('[') else {
            push(&mut names, item.into())?;
            continue;
        };
        let (ranges, suffix) = rest.split_once(']').ok_or_else(|| format!("{item:?} lacks a ]"))?;
        for range in ranges.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last) = (first.trim(), last.trim());
            let numbers = match (first.parse::<u32>(), last.parse()) {
                (Ok(first), Ok(last)) if first <= last => first..=last,
                _ => {
                    return Err(format!(
                        "{range:?} is not a number or a rising range such as 0-99"
                    ));
                }
            };
            let width = first.len().min(NAME_BYTES_MAX);
            for number in numbers {
                push(&mut names, format!("{prefix}{number:0width$}{suffix}"))?;
            }
        }
    }
    let mut seen = BTreeSet::new();
    match names.iter().find(|name| !seen.insert(*name)) {
        Some(name) => Err(format!("{name} is named twice")),
        None if names.is_empty() => Err("it names no node".into()),
        None => Ok(names),
    }
}

fn push(names: &mut Vec<String>, name: String) -> Result<(), String> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    let begins_well = name.starts_with(|letter: char| letter.is_ascii_alphanumeric());
    if !begins_well || !name.chars().all(is_plain) || name.len() > NAME_BYTES_MAX {
        return Err(format!(
            "{name:?} is not a node's name: up to {NAME_BYTES_MAX} letters, digits, -, _ or ., \
             beginning with a letter or digit"
        ));
    } else if names.len() == NAMES_MAX {
        return Err(format!("a domain has at most {NAMES_MAX} nodes"));
    }
    names.push(name);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_keep_their_padding() {
        let names = expand("e-[8-10], big[08-09, 12].x\nlast,").unwrap();
        assert_eq!(names, ["e-8", "e-9", "e-10", "big08.x", "big09.x", "big12.x", "last"]);
    }

    #[test]
    fn what_is_no_list_of_names_is_refused_at_once() {
        let lists =
            ["", "e[", "e[]", "e[3-1]", "e[0-4000000000]", "a,a", "--all", "a;b", "e[1][2]"];
        for text in lists {
            assert!(expand(text).is_err(), "{text}");
        }
    }
}
