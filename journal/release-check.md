# The release check

**Problem.** The tests of earlier formats use stored fixtures, and CI repeats the same 2,000 simulations. Neither shows that the real earlier releases can be upgraded, or what unused seeds find.
