//! Makes text from nodes, contracts and registries safe for terminals and logs.

use std::fmt::Write;

/// Returns whether `character` is a control, formatting or separator character, which can move the cursor or reorder text.
fn is_unprintable(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_control();
    }
    // After its first character, `str::escape_debug` keeps combining marks and escapes only what is unprintable.
    String::from_iter(['a', character]).escape_debug().nth(1) != Some(character)
}

/// Returns `text` on one line, with each unprintable character as an escape sequence such as `\u{1b}`.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unprintable(character) { escaped.extend(character.escape_default()) } else { escaped.push(character) }
    }
    escaped
}

/// Returns the serialized `json` with each unprintable character as a JSON escape. The result parses to the same value.
pub fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        // A serializer has escaped the line feeds inside strings, so the remaining ones are layout.
        if character == '\n' || !is_unprintable(character) {
            escaped.push(character);
            continue;
        }
        for code_unit in character.encode_utf16(&mut [0; 2]) {
            write!(escaped, "\\u{code_unit:04x}").expect("a String accepts every write");
        }
    }
    escaped
}

/// Removes the user name and password of each URL in `text`.
pub fn redact_credentials(text: &str) -> String {
    let redact_word = |word: &str| match word.split_once("://").zip(word.rsplit_once('@')) {
        Some(((scheme, _), (prefix, host))) if prefix.len() > scheme.len() => format!("{scheme}://{host}"),
        _ => word.to_owned(),
    };
    text.split_inclusive(char::is_whitespace).map(redact_word).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNPRINTABLE: &str = "\u{1b}\n\r\u{7f}\u{9b}\u{202e}\u{2066}\u{200b}\u{2028}\u{feff}\u{e0041}";

    #[test]
    fn only_unprintable_characters_are_escaped() {
        let escaped = escape_text(UNPRINTABLE);
        assert!(escaped.bytes().all(|byte| byte.is_ascii_graphic()), "{escaped}");
        assert_eq!(escape_text(&escaped), escaped);
        let printable = "\"Zürich\" e\u{301} 東京 € \\ 🚀";
        assert_eq!(escape_text(printable), printable);
    }

    #[test]
    fn escaped_json_has_the_same_value() {
        let value = serde_json::json!({ "reason": UNPRINTABLE });
        let escaped = escape_json(&format!("{value:#}"));
        assert!(escaped.bytes().all(|byte| byte.is_ascii_graphic() || b" \n".contains(&byte)), "{escaped}");
        assert_eq!(serde_json::from_str::<serde_json::Value>(&escaped).unwrap(), value);
    }

    #[test]
    fn credentials_are_removed_from_quoted_urls() {
        let text = "invalid type: string \"http://reader:p@ss@host:1/\", expected KEY@HOST";
        assert_eq!(redact_credentials(text), "invalid type: string \"http://host:1/\", expected KEY@HOST");
    }
}
