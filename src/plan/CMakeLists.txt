taketurns_module(plan taketurns_base)
# The kernels are plain loops, which need these to become vector code. Fused multiplies would change the bits.
set_source_files_properties(reduce_kernel.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fopenmp-simd;-fno-trapping-math;-ffp-contract=off")
