//! Aligns the program's segments to 2 MiB, which `sinbrook_platform::memory::map_code_in_huge_pages` needs.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let has_value = |name, expected| std::env::var(name).is_ok_and(|value| value == expected);
    if has_value("TARGET", "x86_64-unknown-linux-gnu") && has_value("PROFILE", "release") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
    }
}
