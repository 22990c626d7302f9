//! Columns of text.

/// Lines up `rows` under `head`, whose titles are set apart by `|`. No rows give no table.
pub fn table(head: &str, rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut lines = vec![head.split('|').map(String::from).collect::<Vec<_>>()];
    lines.extend(rows.into_iter().map(|row| row.iter().map(|cell| plain(cell)).collect()));
    if lines.len() == 1 {
        return String::new();
    }
    let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max();
    let widths: Vec<_> = (0..lines[0].len()).filter_map(width).collect();
    let render = |line: &Vec<String>| {
        let cells = line.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    lines.iter().map(render).collect()
}

/// Text from another host, with nothing left in it that a terminal would obey.
pub fn plain(text: &str) -> String {
    text.chars().map(|letter| if letter.is_control() { ' ' } else { letter }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_line_up_and_stay_text() {
        let rows = [vec!["long name".into(), "\x1b[2J".into()]];
        assert_eq!(table("A|B", rows), "A          B\nlong name   [2J\n");
    }
}
