#pragma once

namespace pagepool::assembler {

/// Notes the usual signals instead of dying, so that the job unwinds and its region is dropped.
void catch_interruptions();
void throw_if_interrupted();

}  // namespace pagepool::assembler
