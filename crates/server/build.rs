//! Rebuilds the crate when a file of the web page is added or removed, which `include_dir` cannot detect.

fn main() {
    println!("cargo::rerun-if-changed=web/static");
}
