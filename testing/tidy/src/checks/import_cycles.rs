//! No module depends on itself through others.
//!
//! Each module with children has a graph, whose vertices are the children (each with all its
//! descendants) and the module's own items. Declaring a child, or re-exporting from it, is no edge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;
use quote::ToTokens;
use syn::Item;

use crate::modules::{Module, ModulePath, shipped_modules};
use crate::repository::Repository;
use crate::resolve::{Resolver, imports};
use crate::tokens::paths;
use crate::violation::Violation;

/// The first place at which one vertex uses another.
struct Edge {
    file: String,
    line: usize,
    written: String,
}

/// The edges among one module and its children, by their source and target.
type Graph = BTreeMap<(ModulePath, ModulePath), Edge>;

/// Reports every edge that is part of a cycle, with the shortest such cycle.
pub fn import_cycles(repository: &Repository) -> Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for graph in graphs(&shipped_modules(repository)?).values() {
        for ((source, target), edge) in graph {
            if let Some(way_back) = shortest_route(graph, target, source) {
                let names = [source].into_iter().chain(way_back).map(|path| path.join("::"));
                let message = format!(
                    "`{}` is part of the import cycle {}. Move what is shared into a module that \
                     imports none of these, or move its user above them.",
                    edge.written,
                    Vec::from_iter(names).join(" -> "),
                );
                violations.push(Violation::new(&edge.file, edge.line, message));
            }
        }
    }
    Ok(violations)
}

/// The graph of each module that has children.
fn graphs(modules: &[Module]) -> BTreeMap<ModulePath, Graph> {
    let resolver = Resolver::new(modules);
    let mut graphs = BTreeMap::<ModulePath, Graph>::new();
    for module in modules {
        for (target, edge) in dependencies(module, &resolver) {
            let depth = module.path.iter().zip(&target).take_while(|(a, b)| a == b).count();
            let vertex = |path: &[String]| path.iter().take(depth + 1).cloned().collect();
            if target != module.path {
                let graph = graphs.entry(target[..depth].to_vec()).or_default();
                graph.entry((vertex(&module.path), vertex(&target))).or_insert(edge);
            }
        }
    }
    graphs
}

/// The modules that `module` imports from, or names in its code.
fn dependencies(module: &Module, resolver: &Resolver) -> Vec<(ModulePath, Edge)> {
    let dependency = |segments: &[String], line| {
        let edge = Edge { file: module.file.clone(), line, written: segments.join("::") };
        Some((resolver.resolve(&module.path, segments)?, edge))
    };
    let imported = imports(module).into_iter().filter_map(|import| {
        dependency(&import.segments, import.line)
            .filter(|(target, _)| !(import.is_reexport && target.starts_with(&module.path)))
    });
    let code = module.items.iter().filter(|item| !matches!(item, Item::Use(_)));
    let named = paths(code.map(ToTokens::to_token_stream).collect()).into_iter().filter(|path| {
        // A lone lower-case name is a variable, a field or a keyword, as in `pub(super)`.
        !path.is_member
            && (path.segments.len() > 1 || path.segments[0].starts_with(char::is_uppercase))
    });
    imported.chain(named.filter_map(|path| dependency(&path.segments, path.line))).collect()
}

/// The vertices of a shortest route, including both ends, by breadth-first search.
fn shortest_route<'a>(
    graph: &'a Graph,
    start: &'a ModulePath,
    end: &ModulePath,
) -> Option<Vec<&'a ModulePath>> {
    let mut seen = BTreeSet::from([start]);
    let mut routes = VecDeque::from([vec![start]]);
    while let Some(route) = routes.pop_front() {
        let last = *route.last()?;
        if last == end {
            return Some(route);
        }
        for (source, target) in graph.keys() {
            if source == last && seen.insert(target) {
                routes.push_back([&route[..], &[target]].concat());
            }
        }
    }
    None
}
