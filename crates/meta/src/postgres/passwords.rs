//! libpq's password file, whose lines are `host:port:database:user:password`.

/// The password in the first line that matches the host, port, database and user in `wanted`.
pub fn find_password(file: &str, wanted: [&str; 4]) -> Option<String> {
    file.lines().find_map(|line| {
        let mut fields = fields(line).into_iter();
        let matches = |wanted| fields.next().is_some_and(|field| field == "*" || field == wanted);
        wanted.into_iter().all(matches).then(|| fields.next())?
    })
}

/// Splits a line at its colons. A backslash makes the next character an ordinary one.
fn fields(line: &str) -> Vec<String> {
    let (mut fields, mut field, mut characters) = (Vec::new(), String::new(), line.chars());
    while let Some(character) = characters.next() {
        match character {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(characters.next().unwrap_or('\\')),
            _ => field.push(character),
        }
    }
    fields.push(field);
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_that_matches_counts() {
        let file = "# Comment\ndb:1:*:me:other\ndb:*:*:me:a\\:b\\\\\n*:*:*:me:last";
        assert_eq!(find_password(file, ["db", "5432", "d", "me"]).unwrap(), "a:b\\");
        assert_eq!(find_password(file, ["db", "5432", "d", "you"]), None);
    }
}
