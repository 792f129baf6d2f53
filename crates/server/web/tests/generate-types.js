// Writes the schemas of the OpenAPI document as the TypeScript declarations that the page imports from "#api".

import { execFileSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { compile } from "json-schema-to-typescript";
import { BINARY } from "./node.js";

const text = execFileSync(BINARY, ["openapi"], { encoding: "utf8" });
const { components } = JSON.parse(text.replaceAll("#/components/schemas/", "#/$defs/"));
const options = { additionalProperties: false, unreachableDefinitions: true };
mkdirSync("generated", { recursive: true });
writeFileSync("generated/api.d.ts", await compile({ type: "object", $defs: components.schemas }, "Api", options));
