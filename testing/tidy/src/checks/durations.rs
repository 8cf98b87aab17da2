//! A crate's timers are all in its `src/timing.rs` or `src/timing/`, where they can be compared.

use anyhow::Result;
use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::visit::Visit;

use crate::modules::shipped_modules;
use crate::repository::Repository;
use crate::tokens::paths;
use crate::violation::Violation;

/// The endings by which a constant's name says that its number is a time.
const TIME_UNITS: &[&str] =
    &["_NS", "_NANOS", "_US", "_MICROS", "_MS", "_MILLIS", "_S", "_SECS", "_SECONDS"];

/// Reports each `Duration` that is made from numbers alone, and each such constant with a time unit.
pub fn stray_durations(repository: &Repository) -> Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for module in shipped_modules(repository)? {
        if module.path.get(1).is_some_and(|name| name == "timing") {
            continue;
        }
        let mut constants = TimeConstantLines(Vec::new());
        module.items.iter().for_each(|item| constants.visit_item(item));
        let literals = paths(module.tokens()).into_iter().filter(|path| {
            matches!(&path.segments[..], [.., name, _] if name == "Duration")
                && path.arguments.clone().is_some_and(is_literal)
        });
        for line in literals.map(|path| path.line).chain(constants.0) {
            let message = "This duration is outside the crate's `timing` module. Give it a name \
                           there, with a comment that says why it has its value.";
            violations.push(Violation::new(&module.file, line, message.into()));
        }
    }
    Ok(violations)
}

/// Whether an expression is made of literals and operators alone, such as `5 * 60`.
fn is_literal(expression: TokenStream) -> bool {
    !expression.is_empty() && paths(expression).is_empty()
}

struct TimeConstantLines(Vec<usize>);

impl TimeConstantLines {
    fn add_if_time(&mut self, name: &syn::Ident, value: &syn::Expr) {
        let text = name.to_string();
        let quantity = TIME_UNITS.iter().find_map(|unit| text.strip_suffix(unit));
        let is_time = quantity.is_some_and(|quantity| !quantity.ends_with("PER"));
        if is_time && is_literal(value.to_token_stream()) {
            self.0.push(name.span().start().line);
        }
    }
}

impl Visit<'_> for TimeConstantLines {
    fn visit_item_const(&mut self, item: &syn::ItemConst) {
        self.add_if_time(&item.ident, &item.expr);
    }

    fn visit_impl_item_const(&mut self, item: &syn::ImplItemConst) {
        self.add_if_time(&item.ident, &item.expr);
    }
}
