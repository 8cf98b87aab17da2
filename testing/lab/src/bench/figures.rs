//! Figures by name, which is how every benchmark ends: in lines for people, and in JSON for scripts.

use serde_json::{Map, Value};

pub type Figures = Map<String, Value>;

pub fn figures<const N: usize>(named: [(&str, Value); N]) -> Figures {
    named.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// Prints the lines, and then the JSON if it is asked for.
pub fn publish_figures(figures: Figures, json: bool) {
    print_figures(&figures);
    if json {
        println!("{}", Value::from(figures));
    }
}

/// Leaves out what is unknown, and what has too much structure for a line.
pub fn print_figures(figures: &Figures) {
    for (name, value) in figures {
        let shown = match value {
            Value::Number(number) if number.is_f64() => format!("{:.2}", number.as_f64().unwrap()),
            Value::Object(_) | Value::Null => continue,
            Value::Array(list) if list.iter().any(Value::is_object) => continue,
            _ => value.to_string(),
        };
        println!("{:<40}{shown}", name.replace('_', " "));
    }
}
